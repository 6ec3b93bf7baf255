zomara_add_library(deployment PUBLIC zomara::config
                   PRIVATE zomara::etcd zomara::scl zomara::decision OpenSSL::Crypto)
