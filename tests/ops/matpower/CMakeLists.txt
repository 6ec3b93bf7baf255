zomara_add_test(matpower zomara::matpower zomara::input zomara::ac)
