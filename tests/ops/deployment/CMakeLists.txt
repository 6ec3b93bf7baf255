zomara_add_test(deployment zomara::deployment)
