zomara_add_test(streams zomara::streams)
