zomara_add_test(inertia zomara::inertia zomara::concentrator zomara::relay zomara::plant
                zomara::input zomara::study zomara::verdict Eigen3::Eigen)
