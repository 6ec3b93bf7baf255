zomara_add_test(fault_host zomara::fault_host)
