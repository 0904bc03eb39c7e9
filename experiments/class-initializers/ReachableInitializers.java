import module java.base;

import java.lang.classfile.Opcode;

// Arguments: a directory of jars, and a pattern for the jars all of whose methods are entry points.

static final String LIBRARY_JARS = "(fastutil|Roaring|lz4|caffeine|jackson).*";
static final String INITIALIZER = "<clinit>()V";

record VirtualCall(String owner, String signature) {}

final Map<String, ClassModel> classesByName = new HashMap<>();
final Set<String> rootClasses = new HashSet<>();
final Set<String> initializedClasses = new TreeSet<>();
final Set<String> instantiatedClasses = new HashSet<>();
final Set<String> reachedMethods = new HashSet<>();
final Set<VirtualCall> virtualCalls = new HashSet<>();
final Deque<MethodModel> pendingMethods = new ArrayDeque<>();

void main(String[] arguments) throws IOException {
  for (File jar : new File(arguments[0]).listFiles()) {
    if (jar.getName().matches(arguments[1]) || jar.getName().matches(LIBRARY_JARS)) {
      readJar(jar, jar.getName().matches(arguments[1]));
    }
  }
  rootClasses.forEach(name -> pendingMethods.addAll(classesByName.get(name).methods()));
  while (!pendingMethods.isEmpty()) {
    while (!pendingMethods.isEmpty()) {
      pendingMethods.remove().code().ifPresent(code -> code.forEach(this::visitElement));
    }
    instantiatedClasses.forEach(this::resolveVirtualCalls);
  }
  initializedClasses.stream()
      .filter(name -> !rootClasses.contains(name) && findMethod(name, INITIALIZER).isPresent())
      .forEach(name -> IO.println(name.replace('/', '.')));
}

void readJar(File file, boolean isRoot) throws IOException {
  try (ZipFile jar = new ZipFile(file)) {
    for (ZipEntry entry : Collections.list(jar.entries())) {
      if (entry.getName().matches("(?!META-INF|module-info).*\\.class")) {
        ClassModel model = ClassFile.of().parse(jar.getInputStream(entry).readAllBytes());
        classesByName.put(model.thisClass().asInternalName(), model);
        if (isRoot) {
          rootClasses.add(model.thisClass().asInternalName());
        }
      }
    }
  }
}

void visitElement(CodeElement element) {
  switch (element) {
    case NewObjectInstruction creation -> {
      addInitializers(creation.className().asInternalName());
      instantiatedClasses.add(creation.className().asInternalName());
    }
    case FieldInstruction field when field.opcode() == Opcode.GETSTATIC ->
        addInitializers(field.owner().asInternalName());
    case InvokeInstruction call -> {
      String owner = call.owner().asInternalName();
      String signature = call.name().stringValue() + call.type().stringValue();
      if (call.opcode() == Opcode.INVOKESTATIC) {
        addInitializers(owner);
      }
      if (call.opcode() == Opcode.INVOKESTATIC || call.opcode() == Opcode.INVOKESPECIAL) {
        addCall(owner, signature);
      } else {
        virtualCalls.add(new VirtualCall(owner, signature));
      }
    }
    default -> {}
  }
}

void resolveVirtualCalls(String className) {
  List<String> supertypes = listSupertypes(className);
  for (VirtualCall call : virtualCalls) {
    if (call.owner().startsWith("java/") || supertypes.contains(call.owner())) {
      addCall(className, call.signature());
    }
  }
}

void addInitializers(String className) {
  for (String type : listSupertypes(className)) {
    if (initializedClasses.add(type)) {
      findMethod(type, INITIALIZER).ifPresent(pendingMethods::add);
    }
  }
}

void addCall(String className, String signature) {
  for (String type : listSupertypes(className)) {
    Optional<MethodModel> method = findMethod(type, signature);
    if (method.isPresent()) {
      if (reachedMethods.add(type + signature)) {
        pendingMethods.add(method.get());
      }
      return;
    }
  }
}

Optional<MethodModel> findMethod(String className, String signature) {
  return classesByName.get(className).methods().stream()
      .filter(method -> signature.equals(method.methodName().stringValue() + method.methodType()))
      .filter(method -> method.code().isPresent())
      .findFirst();
}

/** Includes the class itself, and omits the JDK's classes. */
List<String> listSupertypes(String className) {
  ClassModel model = classesByName.get(className);
  if (model == null) {
    return List.of();
  }
  List<String> names = new ArrayList<>(List.of(className));
  Stream.concat(model.superclass().stream(), model.interfaces().stream())
      .forEach(type -> names.addAll(listSupertypes(type.asInternalName())));
  return names;
}
