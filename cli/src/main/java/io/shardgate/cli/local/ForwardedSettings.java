package io.shardgate.cli.local;

import io.shardgate.cli.process.CommonServerOptions;
import io.shardgate.cli.process.CoordinatorOptions;
import io.shardgate.cli.process.Role;
import io.shardgate.cli.process.RouterOptions;
import io.shardgate.cli.process.StorageOptions;
import io.shardgate.transport.security.SecuritySettings;
import io.shardgate.transport.security.TlsSettings;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/** Selects, from the saved options of {@code cluster up}, those that each role takes. */
final class ForwardedSettings {
    private final Map<String, String> settings;
    private final Map<Role, List<String>> argumentsByRole = new EnumMap<>(Role.class);

    ForwardedSettings(Map<String, String> settings) {
        this.settings = settings;
    }

    static SecuritySettings loadAdminSecurity(
            Map<String, String> settings, @Nullable Path adminSecretFile, @Nullable Path caFile) {
        Path trustedFile = caFile != null ? caFile : findPath(settings, CommonServerOptions.CA_OPTION);
        return SecuritySettings.loadSettings(
                null,
                adminSecretFile != null ? adminSecretFile : findPath(settings, CommonServerOptions.ADMIN_SECRET_OPTION),
                null,
                settings.containsKey(CommonServerOptions.CERTIFICATE_OPTION)
                        ? new TlsSettings(null, null, trustedFile)
                        : null,
                System.getenv());
    }

    private static @Nullable Path findPath(Map<String, String> settings, String optionName) {
        String value = settings.get(optionName);
        return value == null ? null : Path.of(value);
    }

    List<String> listArguments(Role role) {
        return argumentsByRole.computeIfAbsent(
                role,
                _ -> streamOptionGroups(role)
                        .flatMap(group -> CommandSpec.forAnnotatedObject(group).optionsMap().keySet().stream())
                        .filter(settings::containsKey)
                        .map(name -> name + "=" + settings.get(name))
                        .toList());
    }

    private static Stream<Object> streamOptionGroups(Role role) {
        return switch (role) {
            case COORDINATOR -> Stream.of(new CommonServerOptions(), new CoordinatorOptions());
            case STORAGE -> Stream.of(new CommonServerOptions(), new StorageOptions());
            case ROUTER -> Stream.of(new CommonServerOptions(), new RouterOptions());
        };
    }
}
