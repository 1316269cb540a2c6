- name: Restart one member of each site
  ansible.builtin.systemd: {name: "insitu@{{ item.name }}", state: restarted}
  loop: "{{ members }}"
  loop_control: {label: "{{ item.name }}"}

- name: Wait for them
  ansible.builtin.import_tasks: ready.yml
  vars: {awaited: "{{ members }}"}
