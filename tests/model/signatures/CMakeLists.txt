zomara_add_test(signatures zomara::signatures)
