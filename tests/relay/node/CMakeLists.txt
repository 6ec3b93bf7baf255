zomara_add_test(relay zomara::relay zomara::relay_daemon zomara::input zomara::baselines)
