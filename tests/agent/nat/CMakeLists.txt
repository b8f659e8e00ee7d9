blocknat_add_test(nat DEPENDS blocknat_nat)
# The same tests with the atomic operations that a host with kernel programs uses.
add_test(NAME nat_test_on_shared_tables COMMAND nat_test --gtest_brief=1 --gtest_filter=-KillTest.*)
set_tests_properties(nat_test_on_shared_tables PROPERTIES ENVIRONMENT BLOCKNAT_TEST_SHARED_TABLES=1
                                                          TIMEOUT 900)
