zomara_add_test(verdict zomara::verdict)
