package io.shardgate.core.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as a message with one field for each component. Unknown fields are skipped. It uses reflection, because the JVM
 * generates a class for each method handle that is invoked, which would stall the event loop in a process's first moves.
 */
final class ComponentsCodec implements ValueCodec {
    private record Component(int index, Method accessor, FieldCodec field) {}

    private final Class<?> type;
    private final List<Component> components = new ArrayList<>();
    private final TagTable<Component> componentsByTag = new TagTable<>();
    private final Constructor<?> constructor;

    ComponentsCodec(Class<?> type) {
        this.type = type;
        RecordComponent[] declarations = type.getRecordComponents();
        Class<?>[] parameterTypes = new Class<?>[declarations.length];
        try {

            for (int i = 0; i < declarations.length; i++) {
                parameterTypes[i] = declarations[i].getType();
                Method accessor = declarations[i].getAccessor();
                accessor.setAccessible(true);
                components.add(new Component(i, accessor, FieldCodec.createForComponent(declarations[i])));
                componentsByTag.addValue(declarations[i], components.getLast());
            }
            constructor = type.getDeclaredConstructor(parameterTypes);
            constructor.setAccessible(true);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("type=" + type.getName() + " is not accessible", e);
        }
        components.sort(Comparator.comparingInt(component -> component.field().tag()));
    }

    @Override
    public int getWireType() {
        return WireFormat.WIRETYPE_START_GROUP;
    }

    @Override
    public void writeValue(CodedOutputStream output, Object value, int formatLevel) throws IOException {
        for (Component component : components) {
            Object componentValue;
            try {
                componentValue = component.accessor().invoke(value);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(
                        "accessor of " + component.field().name() + " failed", e);
            }
            component.field().writeComponent(output, componentValue, formatLevel);
        }
    }

    @Override
    public Object readValue(CodedInputStream input) throws IOException {
        @Nullable Object[] values = new Object[components.size()];
        for (int key = input.readTag(); !ValueCodecs.isEndOfMessage(key); key = input.readTag()) {
            Component component = componentsByTag.findValue(WireFormat.getTagFieldNumber(key));
            if (component == null) {
                input.skipField(key);
            } else {
                values[component.index()] = component.field().readOccurrence(input, key, values[component.index()]);
            }
        }
        for (Component component : components) {
            values[component.index()] = component.field().completeComponent(values[component.index()]);
        }
        try {
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(
                    "the constructor of " + type.getName() + " refused the decoded components", e.getCause());
        }
    }
}
