zomara_add_test(points zomara::points)
