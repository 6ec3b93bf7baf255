zomara_add_test(state zomara::state)
# incidents_test.cpp counts the calls of EventLog::find_entry.
target_link_options(state_test PRIVATE LINKER:--wrap=_ZNK6zomara8EventLog10find_entryENS_8FeederIdEj)
