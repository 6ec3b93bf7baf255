zomara_add_test(restore zomara::study zomara::verdict SLOW "*")
