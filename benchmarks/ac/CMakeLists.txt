zomara_add_benchmark(ac zomara::ac zomara::plant zomara::input)
