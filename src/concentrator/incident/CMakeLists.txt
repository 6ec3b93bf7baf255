<<<<<<< ours
zomara_optimize_numerics(incident)
zomara_add_library(incident PUBLIC zomara::trace zomara::ac PRIVATE Eigen3::Eigen)
=======
zomara_add_library(incident PUBLIC zomara::trace)
zomara_optimize_numerics(incident)
>>>>>>> theirs
