zomara_add_test(http zomara::http zomara::deployment)
