zomara_add_test(import zomara::import zomara::input zomara::ac)
