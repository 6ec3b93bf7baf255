zomara_add_test(oidc zomara::oidc PkgConfig::cjose)
