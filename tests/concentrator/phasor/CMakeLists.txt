zomara_add_test(phasor zomara::phasor zomara::input)
