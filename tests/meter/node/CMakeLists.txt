zomara_add_test(meter zomara::meter)
