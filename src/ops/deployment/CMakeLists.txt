zomara_add_library(deployment PUBLIC zomara::config
                   PRIVATE zomara::etcd zomara::decision OpenSSL::Crypto)
