zomara_add_test(sweep zomara::sweep zomara::input)
