# The files of `make install`, and the Debian package of `make package`.
set(documentation_directory share/doc/lockstep)
install(TARGETS lockstep RUNTIME DESTINATION bin)
install(FILES deploy/systemd/lockstep.service DESTINATION lib/systemd/system)
install(FILES deploy/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME lockstep.conf)
install(FILES deploy/prometheus/alerts.yml deploy/grafana/dashboard.json DESTINATION share/lockstep)
install(FILES CHANGELOG.md DESTINATION ${documentation_directory})
install(FILES LICENSE DESTINATION ${documentation_directory} RENAME copyright)
install(DIRECTORY docs examples DESTINATION ${documentation_directory} PATTERN .lockstep EXCLUDE PATTERN output EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Lockstep project" CACHE STRING "The Maintainer field of the Debian package")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed stream engine for Flink SQL window queries")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Lockstep runs windowed Flink SQL queries over Kafka, files and PostgreSQL, exactly\nonce, on one machine or on a cluster.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
# dpkg-shlibdeps adds the libraries. It cannot see the data files that the program reads.
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "ca-certificates, tzdata")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst
                                       ${PROJECT_SOURCE_DIR}/deploy/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
