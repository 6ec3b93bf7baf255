zomara_add_test(study zomara::study zomara::verdict zomara::input zomara::store zomara::sweep)
