zomara_add_test(local zomara::local zomara::input zomara::plant zomara::replay zomara::training Eigen3::Eigen)
