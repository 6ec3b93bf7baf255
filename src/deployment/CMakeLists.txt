zomara_add_library(deployment PUBLIC zomara::config
                   PRIVATE zomara::etcd zomara::protection OpenSSL::Crypto)
