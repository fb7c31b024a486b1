package io.shardgate.acceptance.clients;

import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.findPythonInterpreter;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;

import io.shardgate.acceptance.fixture.RunningCommand;
import java.nio.file.Path;
import java.util.List;

/**
 * A conformance program uses only the installed package of its client. Each method builds that package of {@code checkout}, installs it under
 * {@code directory}, and returns the program's command line.
 */
final class ClientPackages {
    private ClientPackages() {}

    /** The jars of the checkout precede the classes of this build. */
    static List<String> installJavaProgram(Path checkout, Path directory) {
        runProgram(checkout.resolve("bin/package"), "--directory", directory).assertSuccess();
        return RunningCommand.createJavaCommand(directory + "/lib/*:", JavaParticipant.class.getName());
    }

    static List<String> installNodeProgram(Path checkout, Path directory) {
        findProgram("npm");
        String script = """
                export npm_config_audit=false npm_config_fund=false
                mkdir -p "$1"/{source,application}
                cp -R "$0"/{package.json,package-lock.json,tsconfig.json,src,examples,test} "$1/source"
                cd "$1/source"
                npm ci --ignore-scripts
                npm pack
                cd ../application
                echo '{"type": "module"}' >package.json
                npm install --ignore-scripts ../source/*.tgz
                cp -R ../source/dist/{examples,test} .
                """;
        runProgram("bash", "-ec", script, checkout.resolve("clients/node"), directory)
                .assertSuccess();
        return List.of(
                "node", directory.resolve("application/test/conformance.js").toString());
    }

    static List<String> installPythonProgram(Path checkout, Path directory) {
        String interpreter = findPythonInterpreter("import setuptools, pip; from hiredis import PushNotification");
        String script = """
                mkdir -p "$1/source"
                cp -R "$0"/{pyproject.toml,shardgate} "$1/source"
                cd "$1"
                "$2" -m pip wheel --no-index --no-deps --no-build-isolation ./source
                "$2" -m pip install --no-index --no-deps --target application ./*.whl
                cp -R "$0"/{examples,tests/conformance.py} application
                """;
        runProgram("bash", "-ec", script, checkout.resolve("clients/python"), directory, interpreter)
                .assertSuccess();
        return List.of(
                interpreter, directory.resolve("application/conformance.py").toString());
    }
}
