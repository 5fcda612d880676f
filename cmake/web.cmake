set(web_directory ${PROJECT_SOURCE_DIR}/web)

# The packages are installed at configuration time, so that all build directories share one node_modules.
find_program(NPM_PROGRAM npm REQUIRED)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_directory}/package-lock.json)
if("${web_directory}/package-lock.json" IS_NEWER_THAN "${web_directory}/node_modules/.package-lock.json")
  execute_process(COMMAND ${NPM_PROGRAM} ci --include=dev --ignore-scripts --no-audit --no-fund --loglevel=error
                  WORKING_DIRECTORY ${web_directory} COMMAND_ERROR_IS_FATAL ANY)
endif()

# stripecast_add_web_page(NAME FUNCTION_NAME [extra file relative to web/...])
#
# Compiles web/NAME/*.ts and embeds the results, the .html, .css and .svg files of web/NAME and the extra files in the
# library stripecast_web_NAME. Its header "web/NAME.h" declares `std::span<const WebAsset> FUNCTION_NAME()`. A page may
# import web/loader, which is a page of its own.
function(stripecast_add_web_page name function_name)
  set(output_directory ${PROJECT_BINARY_DIR}/generated/web)
  file(GLOB sources CONFIGURE_DEPENDS ${web_directory}/${name}/*.ts)
  file(GLOB loader_sources CONFIGURE_DEPENDS ${web_directory}/loader/*.ts)
  file(GLOB assets CONFIGURE_DEPENDS ${web_directory}/${name}/*)
  list(FILTER assets INCLUDE REGEX "\\.(html|css|svg)$")
  list(TRANSFORM sources REPLACE "^.*/(.*)\\.ts$" "${output_directory}/${name}/${name}/\\1.js"
       OUTPUT_VARIABLE scripts)
  list(FILTER scripts EXCLUDE REGEX "\\.d\\.js$")
  list(TRANSFORM ARGN PREPEND ${web_directory}/ OUTPUT_VARIABLE extra_files)
  list(APPEND assets ${scripts} ${extra_files})

  file(CONFIGURE OUTPUT ${output_directory}/${name}.tsconfig.json
       CONTENT [[{"extends": "${web_directory}/tsconfig.json", "include": ["${web_directory}/${name}/*.ts"]}]])
  add_custom_command(
    OUTPUT ${scripts}
    COMMAND ${web_directory}/node_modules/.bin/tsc --project ${output_directory}/${name}.tsconfig.json
            --rootDir ${web_directory} --outDir ${output_directory}/${name}
    DEPENDS ${sources} ${loader_sources} ${web_directory}/tsconfig.json)

  foreach(asset ${assets})
    cmake_path(GET asset FILENAME file_name)
    string(MAKE_C_IDENTIFIER "web_${name}_${file_name}" symbol)
    string(APPEND definitions "EMBED_FILE(${symbol}, \"${asset}\");\n")
    string(APPEND entries "{\"${file_name}\", {${symbol}_begin, ${symbol}_end}}, ")
  endforeach()
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/web_page.h.in ${output_directory}/${name}.h @ONLY)
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/web_page.cc.in ${output_directory}/${name}.cc @ONLY)
  set_source_files_properties(${output_directory}/${name}.cc PROPERTIES OBJECT_DEPENDS "${assets}")

  add_library(stripecast_web_${name} STATIC ${output_directory}/${name}.cc)
  # A compiler cache would not notice a change in an embedded file.
  set_target_properties(stripecast_web_${name} PROPERTIES CXX_COMPILER_LAUNCHER "")
  target_link_libraries(stripecast_web_${name} PUBLIC stripecast_io)
endfunction()
