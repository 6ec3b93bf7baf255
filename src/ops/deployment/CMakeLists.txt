zomara_add_library(deployment PUBLIC zomara::config
                   PRIVATE zomara::etcd zomara::points zomara::decision OpenSSL::Crypto)
